package target

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
)

// startSeaweedFS starts one master, config.Nodes volume servers that keep
// Parity+1 copies, one filer and one S3 gateway. Other settings are defaults.
func startSeaweedFS(ctx context.Context, config Config) (Cluster, error) {
	group := &processGroup{credentials: generateCredentials()}
	identities := fmt.Sprintf(
		`{"identities":[{"name":"poolbench","credentials":[{"accessKey":%q,"secretKey":%q}],"actions":["Admin","Read","Write","List","Tagging"]}]}`,
		group.credentials.AccessKey, group.credentials.SecretKey)
	identitiesPath := filepath.Join(config.Directory, "s3.json")
	err := errors.Join(os.MkdirAll(config.Directory, 0o755), os.WriteFile(identitiesPath, []byte(identities), 0o600))

	// startServer returns the server's address as HOST:PORT.GRPC_PORT.
	startServer := func(role, directoryFlag string, arguments ...string) string {
		name, port := fmt.Sprintf("%s-%d", role, len(group.nodes)), config.BasePort+2*len(group.nodes)
		node, directory := Node{Name: name, Pool: "pool-1"}, filepath.Join(config.Directory, name)
		if role == "s3" {
			node.Endpoint = fmt.Sprint("127.0.0.1:", port)
		} else {
			node.Drives, arguments = []string{directory}, append(arguments, "-ip=127.0.0.1", directoryFlag+"="+directory)
		}
		command := exec.Command(cmp.Or(config.Binary, "weed"), append([]string{
			"-logtostderr", role, "-ip.bind=127.0.0.1", fmt.Sprint("-port=", port), fmt.Sprint("-port.grpc=", port+1),
		}, arguments...)...)
		command.Dir = config.Directory
		if err == nil {
			err = group.startProcess(node, directory+".log", command)
		}
		return fmt.Sprintf("127.0.0.1:%d.%d", port, port+1)
	}
	master := startServer("master", "-mdir", "-peers=none", "-telemetry=false", "-volumeSizeLimitMB=1024",
		fmt.Sprint("-defaultReplication=00", config.Parity))
	for range config.Nodes {
		startServer("volume", "-dir", "-master="+master, "-max=100")
	}
	filer := startServer("filer", "-defaultStoreDir", "-master="+master)
	startServer("s3", "", "-filer="+filer, "-config="+identitiesPath, "-port.iceberg=0")
	if err == nil {
		err = waitUntilWritable(ctx, group)
	}
	if err != nil {
		return nil, errors.Join(err, group.Close())
	}
	return group, nil
}
