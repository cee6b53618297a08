# One text for the CLI and the console

The console formatted the admin API's JSON in JavaScript, and the CLI did so in Go. Their counts, rounding and units differed, and each
had its own sentences for a run's verdict. Package `display` now produces the tables and sentences for both, and the page only lays them out.

| Problem | Options | Choice |
|---|---|---|
| Focus was lost at each poll | Restore it by a selector; patch the DOM | Patch it, in 14 lines. That keeps scroll positions and selections too. |
| A token worked after sign-out | Sessions in a node's memory; short tokens that polls renew; a list of ended sessions in the settings | The list. Memory breaks behind a load balancer, and a stolen short token can be renewed too. |
| 1,000 tiles as tab stops | Each tile; each pool | Each pool, with the arrow keys inside it. |
| Old reports gave orders | Recompute them from the present state; state only what stays true | The latter. "Safe to power off" is on the pool's row, with its machines. |
| Tables at 390 px | Scroll sideways; one labelled list for each row | Lists, in a region of bounded height. |
