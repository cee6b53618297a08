package cli

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"log/slog"
	"os"
	"path/filepath"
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

func TestReloadKeepsAValidCertificateIfTheNewOneIsOutsideItsValidityPeriod(t *testing.T) {
	path := filepath.Join(t.TempDir(), "server.pem")
	certificate := serverCertificate{certificateFile: path, keyFile: path, logger: slog.New(slog.DiscardHandler)}
	loadCertificate := func(firstDay, lastDay int) error {
		publicKey, privateKey, err := ed25519.GenerateKey(nil)
		require.NoError(t, err)
		template := &x509.Certificate{NotBefore: time.Now().AddDate(0, 0, firstDay), NotAfter: time.Now().AddDate(0, 0, lastDay)}
		encoded, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
		require.NoError(t, err)
		encodedKey, err := x509.MarshalPKCS8PrivateKey(privateKey)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}),
			pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})...), 0o600))
		return certificate.readFiles()
	}
	require.NoError(t, loadCertificate(-2, -1), "an expired certificate must not keep a node from starting")
	require.NoError(t, loadCertificate(-1, 1))
	valid := certificate.current.Load()
	require.ErrorContains(t, loadCertificate(-2, -1), "is valid only from")
	require.ErrorContains(t, loadCertificate(1, 2), "is valid only from")
	require.Same(t, valid, certificate.current.Load())
	require.NoError(t, loadCertificate(0, 90))
	require.NotSame(t, valid, certificate.current.Load())
}
