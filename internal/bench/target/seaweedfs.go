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
// Parity+1 copies, and one filer with the S3 gateway. Other settings are defaults.
func startSeaweedFS(ctx context.Context, config Config) (Cluster, error) {
	group := &processGroup{credentials: generateCredentials()}
	identities := fmt.Sprintf(`{"identities":[{"name":"poolbench","credentials":[{"accessKey":%q,"secretKey":%q}],"actions":["Admin","Read","Write","List","Tagging"]}]}`,
		group.credentials.AccessKey, group.credentials.SecretKey)
	identitiesPath := filepath.Join(config.Directory, "s3.json")
	err := errors.Join(os.MkdirAll(config.Directory, 0o755), os.WriteFile(identitiesPath, []byte(identities), 0o600))

	startServer := func(role, directoryFlag, endpoint string, arguments ...string) {
		if err != nil {
			return
		}
		name, port := fmt.Sprintf("%s-%d", role, len(group.nodes)), config.BasePort+1+2*len(group.nodes)
		directory := filepath.Join(config.Directory, name)
		command := exec.Command(cmp.Or(config.Binary, "weed"), append([]string{
			"-logtostderr", role, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", fmt.Sprint("-port=", port), fmt.Sprint("-port.grpc=", port+1), directoryFlag + "=" + directory,
		}, arguments...)...)
		command.Dir = config.Directory
		err = group.startProcess(Node{Name: name, Pool: "pool-1", Endpoint: endpoint, Drives: []string{directory}}, directory+".log", command)
	}
	master := fmt.Sprintf("-master=127.0.0.1:%d.%d", config.BasePort+1, config.BasePort+2)
	startServer("master", "-mdir", "", "-peers=none", "-telemetry=false", "-volumeSizeLimitMB=1024", fmt.Sprint("-defaultReplication=00", config.Parity))
	for range config.Nodes {
		startServer("volume", "-dir", "", master, "-max=100")
	}
	startServer("filer", "-defaultStoreDir", fmt.Sprint("127.0.0.1:", config.BasePort), master, "-s3", "-s3.config="+identitiesPath,
		fmt.Sprint("-s3.port=", config.BasePort), fmt.Sprint("-s3.port.grpc=", config.BasePort+2*config.Nodes+5), "-s3.port.iceberg=0")
	if err == nil {
		err = waitUntilWritable(ctx, group)
	}
	if err != nil {
		return nil, errors.Join(err, group.Close())
	}
	return group, nil
}
