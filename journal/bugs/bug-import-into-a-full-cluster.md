# An import into a full cluster showed as running, and downloaded the same bodies without end

**Found by** a model testing imports from MinIO.

**How it showed.** With 600 MiB at the source and room for half, the pass stayed `running` without a reason, and had downloaded 4.5 to 6.1 GiB after two minutes.

**Cause.** Each refused key was tried again every 15 s at most, and each attempt downloads its bodies. Those bytes counted as progress.

**Fix.** A node repeats only one of the keys that a full set has refused, and the others wait for it. While that key is refused, the node's received bytes are not progress.

**Cost.** Once there is space, the waiting keys of a node, at most 512, are copied one at a time. While there is none, each node still downloads that one key every 15 s.

**Test.** `TestImportIntoAFullClusterStallsAndSparesItsSource`.
