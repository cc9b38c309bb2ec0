package doctor

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"reprise/internal/fleet/config"
	"reprise/internal/storage/quorum"
)

// checkSites reports the groups that would not survive the loss of a site. A fleet whose stores have no site gets no finding.
func checkSites(configuration *config.Config, groups []quorum.Group, answers []storeProbe) (findings []Finding) {
	const check = "sites"
	sites := map[string]string{} // by store
	for _, group := range configuration.Groups {
		for _, member := range group.Stores {
			sites[member.Name] = member.Site
		}
	}
	for _, answer := range answers {
		sites[answer.Name] = cmp.Or(answer.status.Site, sites[answer.Name])
	}
	maps.DeleteFunc(sites, func(_, site string) bool { return site == "" })
	if len(sites) == 0 {
		return nil
	}
	for _, group := range groups {
		storesBySite := map[string][]string{}
		for _, store := range group.Stores {
			storesBySite[sites[store.Name]] = append(storesBySite[sites[store.Name]], store.Name)
		}
		for _, site := range slices.Sorted(maps.Keys(storesBySite)) {
			switch names := strings.Join(storesBySite[site], ", "); {
			case site == "":
				findings = append(findings, NewFinding(check, StatusWarning, "no site is set for %s of group %s", names, group.Name))
			case len(storesBySite[site]) > 1:
				findings = append(findings, NewFinding(check, StatusWarning,
					"site %s holds a quorum of group %s (%s): its loss stops the group, and can lose saved data", site, group.Name, names))
			}
		}
	}
	if site := configuration.Site; site != "" && !slices.Contains(slices.Collect(maps.Values(sites)), site) {
		findings = append(findings, NewFinding(check, StatusWarning, "no store is in this host's site %s, so reads prefer none", site))
	}
	if len(findings) == 0 {
		return []Finding{NewFinding(check, StatusOK, "each group survives the loss of any one site")}
	}
	return findings
}
