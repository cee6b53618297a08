// Package catalogclient routes catalog requests to the leader of the right set, and retries them
// through failovers and handoffs. Each job has a narrow client: see Client.
package catalogclient
