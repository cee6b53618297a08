# ansible-playbook -i inventory.yml site.yml
- name: Install poolstore
  hosts: poolstore
  become: true
  roles: [poolstore]
