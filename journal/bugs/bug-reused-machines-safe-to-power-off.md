# `status` called live nodes safe to power off

**Found by** a model testing the reuse of machines on real processes.

**How it showed.** A retired pool's machines were erased and added as a new pool, without `pool remove`. The old pool's row still said "Safe to power off" with their names,
while they held every version. `drive replace NODE:PATH` was refused as belonging to a retired pool.

**Cause.** Both took a name for unique, which it is only among members.

**Fix.** The row omits each node whose name or address a later node has. `NODE:PATH` selects the newest drive.

**Cost.** None.

**Test.** `TestReusedMachinesAreNotTakenForTheirRetiredNodes` in `internal/control`.
