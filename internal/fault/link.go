package fault

import "fmt"

// LinkDown means that the node reaches another, which is the subject, only through a third.
const LinkDown Kind = "link_down"

// NewLinkDownReport returns the report of a node that cannot connect to the node name at address.
func NewLinkDownReport(name, address string) Report {
	return Report{
		Kind: LinkDown, Subject: name,
		Cause:  fmt.Sprintf("it cannot connect to %s at %s, although other nodes can", name, address),
		Remedy: "check the routes and firewall rules between the two nodes",
	}
}
