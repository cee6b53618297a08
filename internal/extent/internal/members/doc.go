// Package members is a node's view of each set: the requests to its drives, their health, and the
// layouts and leases of its extents. Health steers traffic and never affects safety. No body is coded here.
package members
