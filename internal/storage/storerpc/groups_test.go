package storerpc

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
)

func generateGroupList(random *rand.Rand) GroupList {
	var list GroupList
	for _, index := range random.Perm(4)[:random.IntN(5)] {
		group := Group{Name: fmt.Sprint("group", random.IntN(2)), Revision: 1 + random.Uint64N(2), IsActive: random.IntN(2) == 0}
		for _, storeIndex := range random.Perm(GroupSize) {
			group.Stores = append(group.Stores, Endpoint{Name: fmt.Sprint("store", index, storeIndex), Address: fmt.Sprint(random.IntN(2))})
		}
		list.Groups = append(list.Groups, group)
	}
	return list
}

func TestMergeIgnoresOrderAndRepetition(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		a, b, c := generateGroupList(random), generateGroupList(random), generateGroupList(random)
		expected := a.Merge(b).Merge(c)
		for _, actual := range []GroupList{c.Merge(b.Merge(a)), b.Merge(c).Merge(a).Merge(b), expected.Merge(expected)} {
			if !bytes.Equal(actual.Encode(), expected.Encode()) {
				t.Fatalf("merged list is %s, expected %s", actual.Encode(), expected.Encode())
			}
		}
		if !expected.Includes(b) || expected.GetVersion() < b.GetVersion() {
			t.Fatalf("%s does not include %s", expected.Encode(), b.Encode())
		}
	}
}

func FuzzDecodeGroupList(f *testing.F) {
	f.Add(generateGroupList(rand.New(rand.NewPCG(3, 4))).Encode())
	f.Add([]byte(`{"groups":[{"stores":[{"name":"a"},{"name":"a"},{"name":"b"}]}]}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		list, err := DecodeGroupList(data)
		if err != nil {
			return
		}
		report, err := DecodeGroupReport(fmt.Appendf(nil, `{"saved_groups":%s}`, list.Encode()))
		if err != nil {
			t.Fatal(err)
		}
		for _, group := range report.ListGroups() {
			if len(group.Stores) != GroupSize || !group.IsSameGroup(group) {
				t.Fatalf("accepted the group %+v", group)
			}
		}
	})
}
