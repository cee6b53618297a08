# What the fixes of format version 4 cost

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
