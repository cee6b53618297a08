package main

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"time"
)

// plaintextMarker fills some bodies, so that a search of the devices finds any copy that is not encrypted.
const plaintextMarker = "PLAINTEXT-OF-A-BODY "

// createRootKeyFile returns the path of a new root key.
func (o *stressOptions) createRootKeyFile() (string, error) {
	file, err := os.CreateTemp(o.outputDirectory, "root-key-")
	if err != nil {
		return "", err
	}
	_, err = fmt.Fprintf(file, "%x", rand.Text()+rand.Text()[:6])
	return file.Name(), errors.Join(err, file.Close())
}

// injectRootKeyChange replaces the root key, with a power loss while the secrets are rewrapped, and then restarts all servers without the old one.
func (r *stressRun) injectRootKeyChange() error {
	if !r.isEncrypted {
		return nil
	}
	path, err := r.createRootKeyFile()
	r.previousRootKeyFile, r.rootKeyFile = r.rootKeyFile, path
	if err := errors.Join(err, killServers(r.listMembers(), "kill"), r.healCluster(), r.repeatCommand("encryption rotate")); err != nil {
		return err
	}
	time.Sleep(mathrand.N(500 * time.Millisecond))
	if err := errors.Join(cutPower(r.chooseAny()), r.healCluster()); err != nil {
		return err
	}
	for startTime := time.Now(); ; time.Sleep(pollInterval) {
		var status struct {
			NeededIDs []string `json:"needed_previous_root_key_ids"`
		}
		c := r.runCommand("encryption status")
		if c.ExitCode == 0 && json.Unmarshal([]byte(c.Output), &status) == nil && len(status.NeededIDs) == 0 {
			r.previousRootKeyFile = ""
			return cutPower(r.listMembers())
		}
		if time.Since(startTime) > recoveryTimeout {
			return fmt.Errorf("the previous root key is still needed after %s: %s", recoveryTimeout, c.Output)
		}
	}
}

// injectMissingRootKey runs some servers without the root key, while the others add a generation to each key.
func (r *stressRun) injectMissingRootKey() error {
	if !r.isEncrypted {
		return nil
	}
	servers, path := r.chooseTolerated(), r.rootKeyFile
	r.rootKeyFile = ""
	err := errors.Join(killServers(servers, "kill"), r.startServers(servers))
	r.rootKeyFile = path
	markDegraded(servers, "missing-root-key")
	r.runCommand("encryption create-key key-" + rand.Text())
	return errors.Join(holdFault(err), killServers(servers, "kill"))
}

// writePlaintextMarkers stores a body on each path of a write.
func (r *stressRun) writePlaintextMarkers() error {
	const bucket = "marked"
	if err := r.client.configureBucket(bucket, versioningOff); err != nil {
		return err
	}
	return runOnEach([]int{10, 1000, 20_000, 500_000}, func(count int) error {
		_, err := r.client.requireSuccess(request{method: http.MethodPut, path: fmt.Sprint(bucket, "/", count), body: []byte(strings.Repeat(plaintextMarker, count))})
		return err
	})
}

// requireNoPlaintext searches the files of servers for the marked bodies and for the secret key.
func (r *stressRun) requireNoPlaintext(servers []*server) error {
	if !r.isEncrypted {
		return nil
	}
	return runOnEach(listDevices(servers, (*server).listDevices), func(d device) error {
		// A file can vanish during the search, so only the output counts.
		paths, _ := exec.Command("grep", "-rlF", "--exclude-dir=reserve", "-e", plaintextMarker, "-e", r.client.credentials.SecretAccessKey, string(d)).Output()
		if len(paths) > 0 {
			return fmt.Errorf("a body or a secret is not encrypted in %s", paths)
		}
		return nil
	})
}
