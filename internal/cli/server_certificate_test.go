package cli

import (
	"crypto/tls"
	"crypto/x509"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/fault"
)

func TestCertificateIsReportedShortlyBeforeItExpires(t *testing.T) {
	const day = 24 * time.Hour
	var certificate serverCertificate
	var faults fault.Registry
	start := time.Unix(1_800_000_000, 0)
	certificate.current.Store(&tls.Certificate{Leaf: &x509.Certificate{NotBefore: start, NotAfter: start.Add(90 * day)}})
	certificate.reportExpiry(&faults, start.Add(82*day))
	require.True(t, faults.ListReports()[0].IsAdvice)
	certificate.reportExpiry(&faults, start.Add(91*day))
	require.False(t, faults.ListReports()[0].IsAdvice)
	certificate.reportExpiry(&faults, start.Add(80*day))
	require.Empty(t, faults.ListReports())
}
