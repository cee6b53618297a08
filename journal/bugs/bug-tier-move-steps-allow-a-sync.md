# The steps for moving a tier did not exclude a sync

**Found by** a model testing tiers, by reading the manual. It was not run.

**Cause.** The last step said "Copy again". A tool that also deletes, such as `rclone sync`, would remove the objects that have transitioned to the new store since its URL was set.

**Fix.** The step says to delete nothing there, and why. No test runs the page's commands.
