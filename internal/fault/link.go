package fault

// LinkDown means that the node reaches another, which is the subject, only through a third.
const LinkDown Kind = "link_down"
