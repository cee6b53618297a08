// Command image builds poolstore's multi-architecture OCI image layout, without a container engine or a base image.
// The same source and toolchain give the same digest.
package main

import (
	"archive/tar"
	"bytes"
	"encoding/pem"
	"errors"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/google/go-containerregistry/pkg/v1/types"
	"golang.org/x/crypto/x509roots/fallback/bundle"
)

// userID is also the group ID. The Helm chart's security context repeats it.
const userID = 65532

var (
	sourceDirectory = flag.String("source", "", "root `directory` of the repository")
	outputDirectory = flag.String("output", "", "`directory` of the image layout; an earlier layout there is replaced")
	version         = flag.String("version", "", "the release, which is also the tag")
	commit          = flag.String("commit", "", "the commit, for a label")
	linkerFlags     = flag.String("ldflags", "", "passed to go build")
)

func main() {
	flag.Parse()
	log.SetFlags(0)
	if *sourceDirectory == "" || *outputDirectory == "" || *version == "" {
		log.Fatal("-source, -output and -version are required")
	}
	if err := writeLayout(); err != nil {
		log.Fatal(err)
	}
}

func writeLayout() error {
	var index v1.ImageIndex = empty.Index
	for _, architecture := range []string{"amd64", "arm64"} {
		platform := v1.Platform{OS: "linux", Architecture: architecture}
		image, err := buildImage(platform)
		if err != nil {
			return fmt.Errorf("build the %s image: %w", architecture, err)
		}
		index = mutate.AppendManifests(index, mutate.IndexAddendum{Add: image, Descriptor: v1.Descriptor{Platform: &platform}})
	}
	if err := os.RemoveAll(filepath.Join(*outputDirectory, "blobs")); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	path, err := layout.Write(*outputDirectory, empty.Index)
	if err != nil {
		return err
	}
	tag := strings.ReplaceAll(*version, "+", "_") // A tag cannot contain a plus sign.
	if err := path.AppendIndex(index, layout.WithAnnotations(map[string]string{"org.opencontainers.image.ref.name": tag})); err != nil {
		return err
	}
	digest, err := index.Digest()
	log.Printf("wrote oci:%s:%s with digest %s", path, tag, digest)
	return err
}

func buildImage(platform v1.Platform) (v1.Image, error) {
	executable, err := buildExecutable(platform)
	if err != nil {
		return nil, err
	}
	archive, err := buildRootArchive(executable)
	if err != nil {
		return nil, err
	}
	layer, err := tarball.LayerFromOpener(func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(archive)), nil },
		tarball.WithMediaType(types.OCILayer), tarball.WithCompressedCaching)
	if err != nil {
		return nil, err
	}
	base := mutate.ConfigMediaType(mutate.MediaType(empty.Image, types.OCIManifestSchema1), types.OCIConfigJSON)
	base, err = mutate.ConfigFile(base, &v1.ConfigFile{
		OS: platform.OS, Architecture: platform.Architecture, RootFS: v1.RootFS{Type: "layers"},
		Config: v1.Config{
			User:         fmt.Sprintf("%d:%d", userID, userID), // numeric, as Kubernetes's runAsNonRoot requires
			Entrypoint:   []string{"/usr/bin/poolstore"},
			Cmd:          []string{"server", "--drives", "/data"},
			Env:          []string{"PATH=/usr/bin"},
			ExposedPorts: map[string]struct{}{"9000/tcp": {}, "9001/tcp": {}},
			Labels: map[string]string{
				"org.opencontainers.image.title":    "poolstore",
				"org.opencontainers.image.version":  *version,
				"org.opencontainers.image.revision": *commit,
			},
		},
	})
	if err != nil {
		return nil, err
	}
	return mutate.AppendLayers(base, layer)
}

func buildExecutable(platform v1.Platform) (executable []byte, err error) {
	directory, err := os.MkdirTemp("", "poolstore-image")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	build := exec.Command("go", "build", "-trimpath", "-ldflags", *linkerFlags, "-o", directory, "./cmd/poolstore")
	build.Dir, build.Stderr = *sourceDirectory, os.Stderr
	build.Env = append(os.Environ(), "CGO_ENABLED=0", "GOOS="+platform.OS, "GOARCH="+platform.Architecture)
	if err := build.Run(); err != nil {
		return nil, err
	}
	return os.ReadFile(filepath.Join(directory, "poolstore"))
}

func buildRootArchive(executable []byte) ([]byte, error) {
	var archive bytes.Buffer
	writer := tar.NewWriter(&archive)
	for _, entry := range []struct {
		name    string // A directory's ends with a slash.
		mode    int64
		ownerID int
		content []byte
	}{
		{"data/", 0o700, userID, nil},
		{"etc/", 0o755, 0, nil},
		{"etc/group", 0o644, 0, fmt.Appendf(nil, "root:x:0:\npoolstore:x:%d:\n", userID)},
		{"etc/passwd", 0o644, 0, fmt.Appendf(nil, "root:x:0:0::/:/sbin/nologin\npoolstore:x:%d:%[1]d::/data:/sbin/nologin\n", userID)},
		{"etc/ssl/", 0o755, 0, nil},
		{"etc/ssl/certs/", 0o755, 0, nil},
		{"etc/ssl/certs/ca-certificates.crt", 0o644, 0, encodeRootCertificates()},
		{"tmp/", 0o1777, 0, nil},
		{"usr/", 0o755, 0, nil},
		{"usr/bin/", 0o755, 0, nil},
		{"usr/bin/poolstore", 0o755, 0, executable},
	} {
		header := &tar.Header{Name: entry.name, Mode: entry.mode, Uid: entry.ownerID, Gid: entry.ownerID, Size: int64(len(entry.content))}
		if err := writer.WriteHeader(header); err != nil {
			return nil, err
		}
		if _, err := writer.Write(entry.content); err != nil {
			return nil, err
		}
	}
	err := writer.Close()
	return archive.Bytes(), err
}

// encodeRootCertificates returns Mozilla's roots, which remote tiers and import sources need.
func encodeRootCertificates() (encoded []byte) {
	for root := range bundle.Roots() {
		if root.Constraint == nil { // PEM cannot express that a root is distrusted after some date.
			encoded = append(encoded, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: root.Certificate})...)
		}
	}
	return encoded
}
