package features_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
)

var operationSeed = flag.Uint64("seed", 1, "seed of TestAnswersAreIdenticalWithAndWithoutMoves")

// TestAnswersAreIdenticalWithAndWithoutMoves sends one random operation sequence to
// two clusters, one of which starts and stops random runs meanwhile, and compares
// every status, header and body. Only generated IDs and times may differ.
func TestAnswersAreIdenticalWithAndWithoutMoves(t *testing.T) {
	t.Parallel()
	const stepCount, captureInterval = 240, 60
	var transcripts [2][]string
	for index := range transcripts {
		s := script{archive: startVersionedArchive(t), random: rand.New(rand.NewPCG(*operationSeed, 1))}
		s.addTier()
		s.addPool()
		moveRandom := rand.New(rand.NewPCG(*operationSeed, 2))
		for step := 1; step <= stepCount; step++ {
			if index == 1 && moveRandom.IntN(12) == 0 {
				s.changeRunRandomly(moveRandom)
			}
			transcripts[index] = append(transcripts[index], fmt.Sprint("step ", step, ": ", s.runRandomOperation().status))
			if step%captureInterval == 0 {
				s.transitionAndRestore()
				for _, read := range s.captureReads() {
					transcripts[index] = append(transcripts[index], fmt.Sprint(read))
				}
			}
		}
	}
	requireSameReads(t, normalizeTranscript(transcripts[0]), normalizeTranscript(transcripts[1]))
}

type script struct {
	*archive
	random       *rand.Rand
	uploads      []*upload
	drainingPool string
}

// changeRunRandomly stops the active decommission, or starts one on a random pool. A run
// that finishes first retires its pool, which is then replaced.
func (s *script) changeRunRandomly(random *rand.Rand) {
	if s.drainingPool != "" {
		if _, err := s.ConnectAdmin().StopDecommission(s.t.Context(), s.drainingPool); err != nil {
			s.finishRun()
			s.addPool()
		}
		s.drainingPool = ""
		return
	}
	var pools []struct{ Name, State string }
	s.DecodeCLI(&pools, "pool", "list")
	for _, index := range random.Perm(len(pools)) {
		if pools[index].State == "active" {
			s.drainingPool = pools[index].Name
		}
	}
	s.setRate(1 << (10 + random.IntN(10)))
	s.run = s.requireOperation(s.ConnectAdmin().StartDecommission(s.t.Context(), s.drainingPool))
}

func (s *script) runRandomOperation() response {
	key := fmt.Sprintf("%s%d", []string{"cold/", "hot/", ""}[s.random.IntN(3)], s.random.IntN(6))
	body := generateBody(s.random.Int(), []int{0, 100, 5000, 100 << 10}[s.random.IntN(4)])
	targets := append(s.listTargets("", 1000), key+"?versionId=null")
	target := targets[s.random.IntN(len(targets))]
	switch s.random.IntN(14) {
	case 0:
		return s.sendRequest("PUT", key, body, "If-None-Match: *")
	case 1:
		return s.sendRequest("PUT", key, "", "X-Amz-Copy-Source: /"+bucketName+"/"+target)
	case 2:
		return s.sendRequest("DELETE", key, "")
	case 3, 4, 5:
		return s.sendRequest("DELETE", target, "")
	case 6:
		return s.sendRequest("PUT", target+"&tagging", formatTagging(key))
	case 7:
		s.setVersioning([]string{"Enabled", "Enabled", "Suspended"}[s.random.IntN(3)])
		return response{}
	case 8, 9:
		if s.uploads = append(s.uploads, s.appendParts(s.createUpload(key, "X-Amz-Checksum-Algorithm: CRC32"), body)); len(s.uploads) < 5 {
			return response{}
		}
		oldest := s.uploads[0]
		s.uploads = s.uploads[1:]
		return s.sendRequest("POST", oldest.target, oldest.formatCompletion())
	}
	return s.sendRequest("PUT", key, body, "X-Amz-Meta-Key: "+key, "X-Amz-Tagging: take=1")
}

func (s *script) transitionAndRestore() {
	target := s.putVersion("cold/restored", "restored body")
	s.setLifecycleRule("cold/", transitionAll)
	s.waitForTransitions("cold/")
	s.requireSuccess("DELETE", "?lifecycle", "")
	s.restoreVersion(target, 1)
}

// normalizeTranscript removes times, and numbers the IDs in the order of their first occurrence.
func normalizeTranscript(transcript []string) (normalized []string) {
	timePattern := regexp.MustCompile(`\d{4}-\d\d-\d\dT[\d:.]+Z|\w{3}, \d\d \w{3} \d{4} [\d:]+ GMT`)
	idPattern, idNumbers := regexp.MustCompile(`Id(Marker)?(=|>|:\[)[0-9a-f]{32}`), map[string]int{}
	for _, line := range transcript {
		normalized = append(normalized, idPattern.ReplaceAllStringFunc(timePattern.ReplaceAllString(line, "TIME"), func(match string) string {
			id := match[len(match)-32:]
			if idNumbers[id] == 0 {
				idNumbers[id] = len(idNumbers) + 1
			}
			return fmt.Sprint(strings.TrimSuffix(match, id), idNumbers[id])
		}))
	}
	return normalized
}
