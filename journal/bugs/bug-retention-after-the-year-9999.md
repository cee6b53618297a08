# A retention date after the year 9999 made a version unreadable for AWS clients

**Found by** a model testing Object Lock.

**How it showed.** `9999-12-31T23:59:59-05:00` was accepted. GET then sent a year of five digits, which boto3, the aws CLI and rclone cannot parse. In compliance mode nobody could undo it.

**Cause.** The date had no upper bound in UTC.

**Fix.** Such a date is refused, in lifecycle rules too, and a stored one is reported as the end of 9999. No cost.

**Test.** `TestRetainUntilDateStaysWithinTheYear9999`. The bound for lifecycle rules has no test.
