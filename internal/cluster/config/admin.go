package config

import "errors"

// Admin is the configuration of the commands that administer a cluster.
type Admin struct {
	Source         Source     `toml:"-"`
	ClusterMapFile string     `toml:"cluster_map"`
	TLS            TLS        `toml:"tls"`
	ClusterMap     ClusterMap `toml:"-"`
}

// LoadAdmin reads and validates an administrator file and the cluster map that it names.
func LoadAdmin(file string) (*Admin, error) {
	admin := &Admin{}
	source, err := Decode(file, admin)
	if err != nil {
		return nil, addRemedy(err, "run this command on the host of `nelfs init`, or join this one with a token from `nelfs token create --role admin --name NAME`")
	}
	admin.Source = source
	if err := errors.Join(source.resolvePath("cluster_map", &admin.ClusterMapFile, checkReadable), admin.TLS.validate(source)); err != nil {
		return nil, err
	}
	admin.ClusterMap, err = LoadClusterMap(admin.ClusterMapFile)
	return admin, err
}
