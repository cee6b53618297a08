package fault

// CertificateExpiring means that a node's TLS certificate has expired, or soon will. The subject is its file.
const CertificateExpiring Kind = "certificate_expiring"
