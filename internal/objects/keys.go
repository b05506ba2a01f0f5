package objects

import (
	"errors"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

// AmbientKeys finds keys where the AWS tools do, once they are first needed.
func AmbientKeys() *credentials.Credentials {
	return keysFrom(&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}, &credentials.IAM{})
}

// keysFrom takes S3's keys from the first provider that has some.
func keysFrom(providers ...credentials.Provider) *credentials.Credentials {
	return credentials.New(&keyChain{Chain: credentials.Chain{Providers: providers}})
}

// A keyChain fails while keys that it has had cannot be renewed. A plain chain would go on without
// keys, and S3's AccessDenied would then make a passing fault look like a lasting one.
type keyChain struct {
	credentials.Chain
	hadKeys bool
}

func (c *keyChain) RetrieveWithCredContext(cc *credentials.CredContext) (credentials.Value, error) {
	keys, err := c.Chain.RetrieveWithCredContext(cc)
	if err != nil || !keys.SignerType.IsAnonymous() {
		c.hadKeys = c.hadKeys || err == nil
		return keys, err
	}
	if c.hadKeys {
		err = errors.New("the keys for S3 could not be renewed from the credentials file or the machine's role")
	}
	return keys, err
}
