//go:build install

package install_test

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/poolstore/poolstore/internal/wait"
)

// podObject has the fields of a Pod that the chart uses.
type podObject struct {
	Metadata struct {
		Name, UID         string
		Labels            map[string]string
		DeletionTimestamp *time.Time
	}
	Spec struct {
		Subdomain                  string
		SecurityContext            struct{ RunAsUser, FSGroup uint32 }
		InitContainers, Containers []containerObject
		Volumes                    []struct {
			Name                  string
			ConfigMap             *struct{ Name string }
			Secret                *struct{ SecretName string }
			PersistentVolumeClaim *struct{ ClaimName string }
		}
	}
}

type containerObject struct {
	Args []string
	Env  []struct {
		Name, Value string
		ValueFrom   struct {
			FieldRef     *struct{}
			SecretKeyRef *struct{ Name, Key string }
		}
	}
	VolumeMounts                                []struct{ Name, MountPath string }
	StartupProbe, ReadinessProbe, LivenessProbe probeObject
	Lifecycle                                   struct {
		PreStop struct{ Exec struct{ Command []string } }
	}
}

type probeObject struct{ HTTPGet struct{ Path, Scheme string } }

// runningPod is one instance of a pod. Its successor with the same name has another IP address.
type runningPod struct {
	podObject
	root, address                     string
	isRunning, isReady, isTerminating atomic.Bool
}

// kubelet stands in for the kubelets, the scheduler, the volumes and DNS. It runs the image's binary with each pod's
// user, arguments, variables, mounts, probes and preStop hook, in a root directory of its own.
type kubelet struct {
	t         *testing.T
	image     unpackedImage
	directory string
	heldPod   atomic.Value // the name of a pod that cannot start, as on a machine that is down

	mutex sync.Mutex
	pods  []*runningPod
}

func startKubelet(t *testing.T) *kubelet {
	k := &kubelet{t: t, image: unpackImage(t, runtime.GOARCH), directory: t.TempDir()}
	k.heldPod.Store("")
	writeFile(t, k.directory+"/hosts", "")
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	group.Go(func() {
		for ctx := t.Context(); wait.Sleep(ctx, pollInterval) == nil; k.writeHosts() {
			var list struct{ Items []podObject }
			_ = callAPI(http.MethodGet, namespacePath+"/pods", nil, &list) // The next round tries again.
			for _, item := range list.Items {
				known := k.listPods(func(pod *runningPod) bool { return pod.Metadata.UID == item.Metadata.UID })
				if len(known) > 0 {
					known[0].isTerminating.Store(item.Metadata.DeletionTimestamp != nil)
				} else if item.Metadata.Name != k.heldPod.Load() {
					pod := k.addPod(item)
					group.Go(func() { k.runPod(ctx, pod) })
				}
			}
		}
	})
	return k
}

func (k *kubelet) addPod(item podObject) *runningPod {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	pod := &runningPod{podObject: item, root: filepath.Join(k.directory, item.Metadata.UID), address: fmt.Sprint("127.1.0.", len(k.pods)+1)}
	k.pods = append(k.pods, pod)
	return pod
}

func (k *kubelet) listPods(isSelected func(*runningPod) bool) []*runningPod {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(k.pods), func(pod *runningPod) bool { return !isSelected(pod) })
}

// listEndpoints returns the pods behind the client Service, newest first.
func (k *kubelet) listEndpoints() []*runningPod {
	pods := k.listPods(func(pod *runningPod) bool { return pod.isReady.Load() && !pod.isTerminating.Load() })
	slices.Reverse(pods)
	return pods
}

func (k *kubelet) dialService(network, _ string) (net.Conn, error) {
	for _, pod := range k.listEndpoints() {
		return tls.Dial(network, pod.address+":9000", &tls.Config{InsecureSkipVerify: true})
	}
	return nil, errors.New("the Service has no endpoint")
}

// writeHosts overwrites the file in place, because each pod has a hard link to it.
func (k *kubelet) writeHosts() {
	var hosts string
	for _, pod := range k.listPods(func(pod *runningPod) bool { return pod.isRunning.Load() }) {
		hosts += fmt.Sprintf("%s %s.%s.storage.svc\n", pod.address, pod.Metadata.Name, pod.Spec.Subdomain)
	}
	for _, pod := range k.listEndpoints() {
		hosts += pod.address + " poolstore.storage.svc\n"
	}
	file, err := os.OpenFile(k.directory+"/hosts", os.O_WRONLY, 0)
	if assert.NoError(k.t, err) {
		_, err = fmt.Fprintf(file, "%-4000s\n", hosts)
		assert.NoError(k.t, errors.Join(err, file.Close()))
	}
}

func (k *kubelet) runPod(ctx context.Context, pod *runningPod) {
	path := namespacePath + "/pods/" + pod.Metadata.Name
	err := errors.Join(k.createRoot(pod),
		callAPI(http.MethodPost, path+"/binding", object{"metadata": object{"name": pod.Metadata.Name}, "target": object{"name": "machine"}}, nil))
	if err == nil && pod.Spec.Subdomain != "" {
		err = k.runServer(ctx, pod)
	} else if err == nil {
		k.runJob(ctx, pod)
	}
	if ctx.Err() == nil && assert.NoError(k.t, err, pod.Metadata.Name) && pod.isTerminating.Load() {
		_ = callAPI(http.MethodDelete, path, object{"gracePeriodSeconds": 0, "preconditions": object{"uid": pod.Metadata.UID}}, nil)
	}
	if log, _ := os.ReadFile(pod.root + "/log"); k.t.Failed() {
		k.t.Logf("log of %s at %s:\n%s", pod.Metadata.Name, pod.address, getTail(string(log)))
	}
}

// createRoot leaves only the claimed volumes writable.
func (k *kubelet) createRoot(pod *runningPod) error {
	_, err := runProgram("cp", "-al", k.image.root, pod.root)
	err = errors.Join(err, os.Remove(pod.root+"/data"), os.Remove(pod.root+"/tmp"), os.Link(k.directory+"/hosts", pod.root+"/etc/hosts"))
	for _, mount := range pod.Spec.Containers[0].VolumeMounts {
		target := pod.root + mount.MountPath
		err = errors.Join(err, os.MkdirAll(target, 0o755))
		for _, volume := range pod.Spec.Volumes {
			var configMap struct{ Data map[string]string }
			var secret struct{ Data map[string][]byte }
			switch {
			case volume.Name != mount.Name:
			case volume.ConfigMap != nil:
				err = errors.Join(err, callAPI(http.MethodGet, namespacePath+"/configmaps/"+volume.ConfigMap.Name, nil, &configMap))
			case volume.Secret != nil:
				err = errors.Join(err, callAPI(http.MethodGet, namespacePath+"/secrets/"+volume.Secret.SecretName, nil, &secret))
			default:
				source := filepath.Join(k.directory, volume.PersistentVolumeClaim.ClaimName)
				err = errors.Join(err, os.MkdirAll(source, 0o755), os.Chown(source, 0, int(pod.Spec.SecurityContext.FSGroup)),
					os.Chmod(source, 0o775), syscall.Mount(source, target, "", syscall.MS_BIND, ""))
				k.t.Cleanup(func() { _ = syscall.Unmount(target, syscall.MNT_DETACH) })
			}
			for name, content := range configMap.Data {
				err = errors.Join(err, os.WriteFile(target+"/"+name, []byte(content), 0o644))
			}
			for name, content := range secret.Data {
				err = errors.Join(err, os.WriteFile(target+"/"+name, content, 0o644))
			}
		}
	}
	return err
}

// newCommand returns a command in a container. The pods share a network namespace, so each listens on its own address.
func (k *kubelet) newCommand(pod *runningPod, container containerObject, arguments ...string) *exec.Cmd {
	environment := []string{"POOLSTORE_LISTEN=" + pod.address + ":9000", "POOLSTORE_PEER_LISTEN=" + pod.address + ":9001"}
	for _, variable := range container.Env {
		if reference := variable.ValueFrom.SecretKeyRef; reference != nil {
			var secret struct{ Data map[string][]byte }
			_ = callAPI(http.MethodGet, namespacePath+"/secrets/"+reference.Name, nil, &secret) // The command reports an empty variable.
			variable.Value = string(secret.Data[reference.Key])
		} else if variable.ValueFrom.FieldRef != nil {
			variable.Value = pod.Metadata.Name
		}
		environment = append(environment, variable.Name+"="+variable.Value)
		for index := range arguments {
			arguments[index] = strings.ReplaceAll(arguments[index], "$("+variable.Name+")", variable.Value)
		}
	}
	return newChrootCommand(pod.root, pod.Spec.SecurityContext.RunAsUser, pod.Spec.SecurityContext.FSGroup, environment, arguments)
}

// startProcess returns a command that is killed when ctx ends. Its output goes to the pod's log.
func (k *kubelet) startProcess(ctx context.Context, pod *runningPod, container containerObject, arguments []string) (*exec.Cmd, error) {
	log, err := os.OpenFile(pod.root+"/log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	command := k.newCommand(pod, container, slices.Clone(arguments)...)
	command.Stdout, command.Stderr = log, log
	if err = errors.Join(command.Start(), log.Close()); err == nil {
		context.AfterFunc(ctx, func() { _ = command.Process.Kill() })
	}
	return command, err
}

func (k *kubelet) runProcess(ctx context.Context, pod *runningPod, container containerObject, arguments []string) error {
	command, err := k.startProcess(ctx, pod, container, arguments)
	if err != nil {
		return err
	}
	return command.Wait()
}

func (k *kubelet) runJob(ctx context.Context, pod *runningPod) {
	for _, container := range slices.Concat(pod.Spec.InitContainers, pod.Spec.Containers) {
		for k.runProcess(ctx, pod, container, slices.Concat(k.image.Process.Args[:1], container.Args)) != nil {
			if wait.Sleep(ctx, time.Second) != nil {
				return
			}
		}
	}
	pod.reportStatus("Succeeded", false)
}

func (k *kubelet) runServer(ctx context.Context, pod *runningPod) error {
	container := pod.Spec.Containers[0]
	server, err := k.startProcess(ctx, pod, container, slices.Concat(k.image.Process.Args[:1], container.Args))
	if err != nil {
		return err
	}
	pod.isRunning.Store(true)
	defer pod.isRunning.Store(false)
	for hasStarted := false; !pod.isTerminating.Load() && wait.Sleep(ctx, pollInterval) == nil; {
		hasStarted = hasStarted || pod.sendProbe(container.StartupProbe)
		pod.reportStatus("Running", hasStarted && pod.sendProbe(container.LivenessProbe) && pod.sendProbe(container.ReadinessProbe))
	}
	pod.isReady.Store(false)
	k.writeHosts()
	_ = k.runProcess(ctx, pod, container, container.Lifecycle.PreStop.Exec.Command) // A failure does not delay the signal.
	return errors.Join(server.Process.Signal(syscall.SIGTERM), server.Wait())
}

func (p *runningPod) sendProbe(probe probeObject) bool {
	response, err := httpClient.Get(probe.HTTPGet.Scheme + "://" + p.address + ":9000" + probe.HTTPGet.Path)
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
}

func (p *runningPod) reportStatus(phase string, isReady bool) {
	if p.isReady.Swap(isReady) == isReady && phase == "Running" {
		return
	}
	condition := object{"type": "Ready", "status": map[bool]string{true: "True", false: "False"}[isReady], "lastTransitionTime": time.Now()}
	_ = callAPI(http.MethodPatch, namespacePath+"/pods/"+p.Metadata.Name+"/status", // Helm's wait reports a failure.
		object{"status": object{"phase": phase, "conditions": []object{condition}}}, nil)
}
