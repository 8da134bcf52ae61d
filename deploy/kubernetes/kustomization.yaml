resources:
  - service.yaml
  - group.yaml
  - witness.yaml
