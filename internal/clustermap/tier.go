package clustermap

import (
	"crypto/x509"
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"strings"
)

var tierNamePattern = regexp.MustCompile(`^[A-Z0-9][A-Z0-9_-]{0,63}$`)

// Tier is a remote S3 location that holds transitioned bodies.
type Tier struct {
	Name           string `json:"Name"`
	Endpoint       string `json:"Endpoint"`
	Region         string `json:"Region"`
	Bucket         string `json:"Bucket"`
	Prefix         string `json:"Prefix"`
	AccessKey      string `json:"AccessKey"`
	SecretKey      string `json:"SecretKey"`
	StorageClass   string `json:"StorageClass,omitempty"`   // of new remote objects; empty selects the remote bucket's default
	CACertificates string `json:"CACertificates,omitempty"` // PEM; empty selects the system's
	// IsPaused stops the transitions to the tier and its remote deletes, so that its store can be copied. It needs format version 6.
	IsPaused bool `json:"IsPaused,omitempty"`
}

// FormatObjectKey returns the key of an object in the remote bucket.
func (t *Tier) FormatObjectKey(object string) string {
	if prefix := strings.Trim(t.Prefix, "/"); prefix != "" {
		return prefix + "/" + object
	}
	return object
}

// FormatObjectURL returns the unescaped URL of an object.
func (t *Tier) FormatObjectURL(object string) string {
	return strings.TrimRight(t.Endpoint, "/") + "/" + t.Bucket + "/" + t.FormatObjectKey(object)
}

// GetRedactedEndpoint returns the URL without the credentials that an earlier release has accepted in it.
func (t *Tier) GetRedactedEndpoint() string {
	endpoint, err := url.Parse(t.Endpoint)
	if err != nil || endpoint.User == nil {
		return t.Endpoint
	}
	endpoint.User = nil
	return endpoint.String()
}

// NormalizeTierName returns a tier's name as it appears in S3 storage classes.
func NormalizeTierName(name string) string { return strings.ToUpper(strings.TrimSpace(name)) }

// ValidateTier checks the fields of a tier without contacting it.
func ValidateTier(tier Tier) error {
	name := NormalizeTierName(tier.Name)
	endpoint, err := url.Parse(tier.Endpoint)
	switch {
	case !tierNamePattern.MatchString(name) || name == "STANDARD":
		return fmt.Errorf("tier name %q is invalid: use up to 64 letters, digits, underscores and hyphens, "+
			"other than STANDARD", tier.Name)
	case strings.Contains(tier.Endpoint, "@"):
		return errors.New("the tier's URL must not hold a user name or password; give its access key and secret key separately")
	case err != nil || endpoint.Host == "" || endpoint.Scheme != "http" && endpoint.Scheme != "https":
		return fmt.Errorf("tier endpoint %q is invalid: use an http:// or https:// URL", tier.Endpoint)
	case tier.Bucket == "" || tier.AccessKey == "" || tier.SecretKey == "":
		return errors.New("a tier needs a bucket, an access key and a secret key")
	case tier.StorageClass == "GLACIER" || tier.StorageClass == "DEEP_ARCHIVE":
		return fmt.Errorf("remote storage class %s cannot be read with a plain GET; use a class such as GLACIER_IR",
			tier.StorageClass)
	case tier.CACertificates != "" && !x509.NewCertPool().AppendCertsFromPEM([]byte(tier.CACertificates)):
		return errors.New("the tier's CA file holds no PEM certificate")
	}
	return nil
}
