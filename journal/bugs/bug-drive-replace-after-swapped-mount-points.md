# `drive replace NODE:PATH` replaced the other disk after mount points had swapped

**Found by** a model testing operators' ordinary mistakes.

**How it showed.** Two disks of a node swapped their mount points at a restart. The command reported the named path, and replaced the disk that used to be there.

**Cause.** It compared the path that the map recorded when the drive joined. `drive list` shows the path that the node reports.

**Fix.** The command resolves paths as `drive list` does. No cost.

**Test.** `TestDriveReplaceTakesThePathAtWhichADriveIsNow`.
