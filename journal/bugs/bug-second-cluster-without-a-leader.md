# `cluster init` made a second cluster while the first had no leader

**Found by** a model that read the check for a running cluster.

**How it showed.** Two of three control voters were down. Three new servers named the third in `--join`, and `cluster init` made them a cluster of their own.

**Cause.** Only an announcement that reached a control leader counted as proof of a cluster.

**Fix.** A member that cannot pass an announcement on says that it is one, and `cluster init` refuses on that too. Members that run an earlier release do not say so.

**Cost.** A member waits 0.75 s for the leader, instead of the caller's 1 s.

**Test.** `TestClusterInitIsRefusedWhileTheClusterToJoinHasNoLeader` in `internal/control`.
