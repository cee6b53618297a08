package cli

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"os"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/poolstore/poolstore/internal/display"
	"github.com/poolstore/poolstore/internal/fault"
)

const (
	// Automatic renewal usually begins when a third of the lifetime is left, so a tenth means that it has failed.
	expiryWarningDivisor = 10
	maxExpiryWarning     = 21 * 24 * time.Hour
	expiryCheckInterval  = time.Minute
	// maxIssuerClockSkew admits a new certificate from an issuer whose clock is ahead.
	maxIssuerClockSkew = 5 * time.Minute
)

// serverCertificate is the certificate of the S3 port. A nil one means plain HTTP.
type serverCertificate struct {
	certificateFile, keyFile string
	logger                   *slog.Logger
	current                  atomic.Pointer[tls.Certificate]
}

func (o *serverOptions) loadCertificate(
	logger *slog.Logger, registerer prometheus.Registerer,
) (*serverCertificate, error) {
	if o.TLSCertificate == "" {
		return nil, nil
	}
	c := &serverCertificate{certificateFile: o.TLSCertificate, keyFile: o.TLSKey, logger: logger}
	if err := c.readFiles(); err != nil {
		return nil, err
	}
	promauto.With(registerer).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "poolstore_tls_certificate_expiry_timestamp_seconds", Help: "Unix time at which the served " +
			"certificate expires.",
	}, func() float64 { return float64(c.current.Load().Leaf.NotAfter.Unix()) })
	return c, nil
}

func (c *serverCertificate) readFiles() error {
	certificate, err := tls.LoadX509KeyPair(c.certificateFile, c.keyFile)
	if err != nil {
		return fmt.Errorf("tls-cert %s and tls-key %s: %w", c.certificateFile, c.keyFile, err)
	}
	if current := c.current.Load(); current != nil && isInValidityPeriod(current) && !isInValidityPeriod(&certificate) {
		return fmt.Errorf("tls-cert %s is valid only from %s to %s", c.certificateFile,
			display.FormatTime(certificate.Leaf.NotBefore), display.FormatTime(certificate.Leaf.NotAfter))
	}
	c.current.Store(&certificate)
	c.logger.Info("loaded the TLS certificate", "expiry", certificate.Leaf.NotAfter)
	return nil
}

func isInValidityPeriod(certificate *tls.Certificate) bool {
	return time.Until(certificate.Leaf.NotBefore) <= maxIssuerClockSkew && time.Until(certificate.Leaf.NotAfter) >= 0
}

func (c *serverCertificate) getTLSConfig() *tls.Config {
	if c == nil {
		return nil
	}
	return &tls.Config{
		MinVersion:     tls.VersionTLS12,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.current.Load(), nil },
	}
}

// watchCertificate reads the files again on each of reloads, and reports the expiry, until ctx ends.
func (c *serverCertificate) watchCertificate(ctx context.Context, reloads <-chan os.Signal, faults *fault.Registry) {
	for c != nil && ctx.Err() == nil {
		c.reportExpiry(faults, time.Now())
		select {
		case <-ctx.Done():
		case <-time.After(expiryCheckInterval):
		case <-reloads:
			if err := c.readFiles(); err != nil {
				c.logger.Error("keeping the previous TLS certificate", "error", err)
			}
		}
	}
}

func (c *serverCertificate) reportExpiry(faults *fault.Registry, now time.Time) {
	leaf := c.current.Load().Leaf
	remaining := leaf.NotAfter.Sub(now)
	if remaining > min(leaf.NotAfter.Sub(leaf.NotBefore)/expiryWarningDivisor, maxExpiryWarning) {
		faults.ClearReport(fault.CertificateExpiring, c.certificateFile)
		return
	}
	faults.SetReport(fault.Report{
		Kind: fault.CertificateExpiring, Subject: c.certificateFile, IsAdvice: remaining > 0,
		Cause:  "clients refuse it from " + display.FormatTime(leaf.NotAfter),
		Remedy: "replace the certificate's files, and send the server SIGHUP",
	})
}
