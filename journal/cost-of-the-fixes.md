# What the fixes cost

## Format version 4

Commit c2996e1 against commit 4272ba9, which has the fixes on the request and move paths. Three alternating runs each on an otherwise idle 32-vCPU AMD EPYC machine:

```sh
poolbench serve get put marker --connections 2048 --duration 3s --versions 300000
poolbench move --versions 1500000 --rate 0 --connections 2048
```

| Thousands a second, median (range) | c2996e1 | 4272ba9 |
|---|---|---|
| GET | 144 (135 to 153) | 155 (134 to 158) |
| PUT | 96 (88 to 97) | 94 (80 to 98) |
| Delete marker | 156 (150 to 157) | 157 (141 to 158) |
| Rebalance, versions | 171 (158 to 188) | 171 (156 to 191) |
| Decommission, versions | 220 (204 to 221) | 211 (198 to 229) |

No difference exceeds the spread, which is up to a fifth. The moves last 2 to 3 s. Large bodies, moves under load, deletes by ID during a move, imports and restarts were not measured;
each bug's file names the cost that its fix should have.

The moves were measured again in the same way at commit 6271d95. The rebalance had 189 (171 to 191) against 173 (135 to 189), and the decommission 210 (202 to 233) against 227 (194 to 228).

All five were measured again at commit 4756548, with no difference beyond the spread:

| Thousands a second, median (range) | c2996e1 | 4756548 |
|---|---|---|
| GET | 128 (116 to 148) | 132 (127 to 156) |
| PUT | 80 (75 to 98) | 81 (77 to 92) |
| Delete marker | 139 (137 to 163) | 140 (125 to 152) |
| Rebalance, versions | 157 (136 to 187) | 170 (156 to 172) |
| Decommission, versions | 206 (201 to 215) | 204 (177 to 205) |

And again, the requests at commit 347150e and the moves at 2291bd2:

| Thousands a second, median (range) | c2996e1 | Later commit |
|---|---|---|
| GET | 117 (108 to 147) | 125 (116 to 131) |
| PUT | 73 (67 to 98) | 83 (74 to 84) |
| Delete marker | 139 (120 to 162) | 141 (125 to 145) |
| Rebalance, versions | 159 (146 to 159) | 172 (157 to 190) |
| Decommission, versions | 234 (202 to 256) | 211 (185 to 237) |

The moves were repeated because of the series at 347150e. Its decommission had 141 (131 to 237) against 204 (183 to 229), and its rebalance 168 (112 to 171) against 170 (153 to 171).
In its two slow runs, the virtual machine had waited 121 and 156 s for processors.

## Format version 6

The release, commit 86652148, against 547c7326 in one series and c67d2869 in a second. Later fixes were not measured. Each series had three alternating runs of each build, on an otherwise idle
32-vCPU AMD EPYC VM with 128 GiB and one ext4 disk. The release's `poolbench` drove both builds with `--binary`, on new clusters with fresh seeds. All commands had `--connections 2048`.

```sh
poolbench serve get put --versions 300000 --duration 6s                                     # first series
poolbench move --versions 1500000 --rate 0 --baseline 2s --sample 0.01                      # second series
poolbench move --versions 1000000 --rate 50000 --baseline 6s --move-limit 50s --sample 0.01 # both, after the other command
```

**No median rate is below the release's range.** No load or traffic had an error or a 503, and all 17 audits were clean. Cells list the runs in order, and rates are in thousands a second.

| Peak rates | 86652148 | 547c7326 |
|---|---|---|
| GET | 121, 129, 134 | 136, 134, 139 |
| Its server CPU, µs | 200, 184, 167 | 175, 175, 167 |
| PUT | 74.8, 76.1, 85.1 | 81.0, 80.5, 81.6 |
| Its server CPU, µs | 293, 277, 246 | 266, 268, 259 |
| Its bytes written | 8,516, 8,539, 8,617 | 8,710, 8,692, 8,691 |

The release ran first in each pair and became faster with each run, so we claim no gain.

| Under 50,000 requests a second | 86652148, first series | 547c7326 | 86652148, second series | c67d2869 |
|---|---|---|---|---|
| Rebalance, versions | 27.8, 42.8, 45.7 | 44.2, 41.1, 41.2 | 23.4, 41.4, 42.3 | 44.2, 45.4, 42.7 |
| Its worst p99 ratio, listings aside | 2.24, 1.72, 1.89 | 2.00, 0.68, 2.29 | 1.57, 1.91, 2.18 | 1.79, 1.75, 2.05 |
| Decommission, versions | 79.1, 72.1, 78.0 | 76.5, 71.4, 78.7 | 69.2, 75.6, 86.3 | 70.1, 86.0, 81.3 |
| Its worst p99 ratio, listings aside | 2.22, 2.72, 3.24 | 3.29, 0.80, 2.74 | 0.87, 1.93, 2.89 | 2.16, 2.55, 3.12 |
| PUT p99 in ms: no move | 24, 22, 17 | 17, 74, 20 | 81, 23, 18 | 21, 20, 18 |
| In the rebalance | 51, 38, 29 | 34, 46, 42 | 96, 40, 39 | 38, 35, 35 |
| In the decommission | 52, 60, 55 | 57, 54, 53 | 61, 45, 53 | 46, 49, 55 |
| In the seconds after it | 45, 50, 27 | 42, 61, 64 | 49, 45, 34 | 49, 48, 55 |
| Servers' cores with no move | 20.9, 20.1, 18.7 | 19.1, 18.9, 18.7 | 19.7, 19.8, 19.7 | 19.5, 19.2, 19.7 |
| Seconds that the vCPUs waited, in both commands | 9, 9, 1 | 3, 34, 29 | 1,926, 7, 8 | 4, 7, 12 |

The moves last 6 to 17 s. No run is valid: the ratios below 1 come from a slow reference, and the others exceed 1.25 in both builds.

| No clients | 86652148 | c67d2869 |
|---|---|---|
| Rebalance, versions | none, 271, 234 | 270, 274, 273 |
| Its CPU, µs | none, 38, 39 | 40, 35, 37 |
| Decommission, versions | none, 203, 211 | 204, 206, **171** |
| Its CPU, µs | none, 48, 42 | 51, 46, 48 |
| Its bytes written for each version | none, 3,136, 3,282 | 3,506, 3,507, 3,461 |

The host starved the release's first run, and our timeout of 90 s ended it during its load. These moves last 2 to 3 s.

Four figures look worse:

- **A PUT writes 2% more bytes.** The [longer positions](bugs/bug-sets-share-version-ids.md) in log entries may be part of that. We did not trace it.
- **An idle decommission writes 9% more bytes,** against only two runs of the release. Under load, where the traffic's writes count too, the ranges overlap. We did not trace it.
- **PUT p99 just after a loaded decommission** has a median of 52 ms against 45, over six runs each. The ranges overlap, and the vCPUs waited longer in the two worst runs.
- **The loaded rebalance's CPU time for each version** was 94, 93 and 106 µs in the first series, against 48, 42 and 72. That estimate subtracts the traffic's 19 to 21 cores, so one core of drift changes it by 20 to 40 µs.
  The second series was run to check it, and did not confirm it. The servers used 21.2, 21.7 and 21.9 cores during the rebalance, against 21.5, 21.7 and 21.8, and the idle rebalance cost the same.

Large bodies, hard disks, tiers, a second site and full catalogs were not measured.
