# Limited readers, the audit log and a new authority
