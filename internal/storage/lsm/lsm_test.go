package lsm_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"reprise/internal/storage/lsm"
	"reprise/internal/storage/store/storetest"
	"reprise/testbed/require"
)

var requireSuccess = require.NoError

func newOptions(disk *storetest.MemoryDisk) lsm.Options {
	return lsm.Options{Disk: disk, Directory: "index", FilteredPrefixes: "f", AddedPrefixes: "a", GetGroup: getGroup}
}

func getGroup(key string) string {
	if len(key) < 4 || key[0] != 'a' {
		return ""
	}
	return key[:4]
}

func drawKey(random *rand.Rand) string {
	return fmt.Sprintf("%c%d", "af\xff"[random.IntN(3)], random.IntN(1500))
}

// checkContent returns an error of the snapshot, and fails the test if it gives other content than expected.
func checkContent(t *testing.T, random *rand.Rand, snapshot *lsm.Snapshot, expected map[string]string) error {
	t.Helper()
	for _, prefix := range []string{"", drawKey(random)[:2]} {
		actual := []string{}
		err := snapshot.Scan(prefix, lsm.GetPrefixEnd(prefix), func(key, value string) bool {
			if actual = append(actual, key); value != expected[key] {
				t.Fatalf("scan gave %q for %q, expected %q", value, key, expected[key])
			}
			return true
		})
		if err != nil {
			return err
		}
		if keys := slices.DeleteFunc(slices.Sorted(maps.Keys(expected)), func(key string) bool { return !strings.HasPrefix(key, prefix) }); !slices.Equal(actual, keys) {
			t.Fatalf("scan of %q gave %d keys, expected %d", prefix, len(actual), len(keys))
		}
	}
	for range 30 {
		key := drawKey(random)
		if err := checkGroup(t, snapshot, key, expected); err != nil {
			return err
		}
		if value, err := snapshot.Get(key); err != nil {
			return err
		} else if value != expected[key] {
			t.Fatalf("%q is %q, expected %q", key, value, expected[key])
		}
	}
	return nil
}

// checkGroup is checkContent for the keys of one group from start on.
func checkGroup(t *testing.T, snapshot *lsm.Snapshot, start string, expected map[string]string) error {
	t.Helper()
	group, actual := getGroup(start), map[string]string{}
	if group == "" {
		return nil
	}
	err := snapshot.ScanGroup(group, start, func(key, value string) bool {
		actual[key] = value
		return true
	})
	selected := maps.Clone(expected)
	maps.DeleteFunc(selected, func(key, _ string) bool { return key < start || getGroup(key) != group })
	if err == nil && !maps.Equal(actual, selected) {
		t.Fatalf("scan of the group from %q gave %q, expected %q", start, actual, selected)
	}
	return err
}

func TestGroupIsFoundInATableWithoutGroups(t *testing.T) {
	options := newOptions(storetest.NewMemoryDisk())
	options.GetGroup = nil
	tree, model := lsm.New(options), map[string]string{"a1234": "first", "f1": "second"}
	for key, value := range model {
		tree.Set(key, value)
	}
	tree.Freeze()
	requireSuccess(t, tree.Commit(nil))
	options.GetGroup = getGroup
	tree, _, err := lsm.Open(options)
	requireSuccess(t, errors.Join(err, checkGroup(t, tree.NewSnapshot(), "a123", model)))
}

func TestKeyIsFoundInATableWithoutItsAddedPrefix(t *testing.T) {
	options := newOptions(storetest.NewMemoryDisk())
	earlierOptions := options
	earlierOptions.AddedPrefixes = ""
	tree := lsm.New(earlierOptions)
	tree.Set("a1", "value")
	tree.Freeze()
	requireSuccess(t, tree.Commit([]byte("state")))
	tree, _, err := lsm.Open(options)
	requireSuccess(t, err)
	if value, err := tree.Get("a1"); value != "value" || err != nil {
		t.Errorf("a1 is %q with the error %v, expected %q", value, err, "value")
	}
}

func TestTreeMatchesAMapAcrossMergesAndPowerLosses(t *testing.T) {
	random, disk := rand.New(rand.NewPCG(1, 1)), storetest.NewMemoryDisk()
	tree, model := lsm.New(newOptions(disk)), map[string]string{}
	requireSuccess(t, tree.Commit([]byte("0")))
	committed, durableStep := map[string]map[string]string{"0": {}}, 0
	disk.BeforeSync = func(string) error {
		if random.IntN(4) > 0 {
			return nil
		}
		recovered, state, err := lsm.Open(newOptions(disk.CloneAfterPowerLoss(random, 0.5)))
		if requireSuccess(t, err); string(state) != fmt.Sprint(durableStep) && string(state) != fmt.Sprint(durableStep+1) {
			t.Fatalf("state is %s after the commit of %d", state, durableStep)
		}
		return checkContent(t, random, recovered.NewSnapshot(), committed[string(state)])
	}
	for step := 1; step <= 60; step++ {
		old, oldModel := tree.NewSnapshot(), maps.Clone(model)
		for range random.IntN(300) {
			key, value := drawKey(random), strings.Repeat(fmt.Sprint(random.Int()), random.IntN(3))
			if tree.Set(key, value); value == "" {
				delete(model, key)
			} else {
				model[key] = value
			}
		}
		tree.Freeze()
		committed[fmt.Sprint(step)] = maps.Clone(model)
		tree.Set("a0", "later")
		model["a0"] = "later"
		requireSuccess(t, tree.Commit(fmt.Append(nil, step)))
		durableStep = step
		_, err := tree.Compact(nil)
		current := tree.NewSnapshot()
		requireSuccess(t, errors.Join(err, checkContent(t, random, old, oldModel), checkContent(t, random, current, model)))
		old.Release()
		current.Release()
	}
	if files := disk.ListFiles(); len(files) > 16 {
		t.Errorf("60 commits left the files %q", files)
	}
}

// FuzzDamage overwrites a part of one file. The tree must give its content or ErrDamaged.
func FuzzDamage(f *testing.F) {
	f.Add(uint8(0), uint16(3), []byte{1})
	f.Add(uint8(1), uint16(900), []byte("damage"))
	f.Add(uint8(1), uint16(65535), []byte{0xff, 0xff})
	f.Fuzz(func(t *testing.T, fileIndex uint8, offset uint16, damage []byte) {
		random, disk := rand.New(rand.NewPCG(1, 1)), storetest.NewMemoryDisk()
		tree, model := lsm.New(newOptions(disk)), map[string]string{}
		for range 1000 {
			key := drawKey(random)
			model[key] = fmt.Sprint(random.Int())
			tree.Set(key, model[key])
		}
		tree.Freeze()
		requireSuccess(t, tree.Commit([]byte("state")))
		path := disk.ListFiles()[fileIndex%2]
		size, err := disk.GetSize(path)
		requireSuccess(t, errors.Join(err, disk.WriteAt(path, damage, min(int64(offset), size-8))))
		if tree, _, err = lsm.Open(newOptions(disk)); err == nil {
			err = checkContent(t, random, tree.NewSnapshot(), model)
		}
		if err != nil && !errors.Is(err, lsm.ErrDamaged) {
			t.Error(err)
		}
	})
}
